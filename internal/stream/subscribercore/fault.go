package subscribercore

// Fault is one way in which a link fails.
type Fault uint8

const (
	// FaultNone is the absence of a fault.
	FaultNone Fault = iota
	// FaultSkip means that the live feed omitted batches without declaring it.
	FaultSkip
	// FaultInvalid means a malformed frame, or one that the publisher did not sign.
	FaultInvalid
	// FaultDeclaredGap means that the relay declared that it lacks batches.
	FaultDeclaredGap
	// FaultStall means that the relay declared that it is not current, or showed no signed frame.
	FaultStall
	// FaultDisconnected means a failed dial, a refusal, a close or a timeout. It ends the link.
	FaultDisconnected
	// FaultSilence means that a signed frame or a Pong is overdue.
	FaultSilence
	// FaultLate means that a signed frame arrived after the stream's deadline.
	FaultLate
	// FaultUnauthenticated replaces the four first faults on a connection that anyone on the path can alter.
	FaultUnauthenticated
)

// FaultClass says who can have caused a Fault.
type FaultClass uint8

const (
	// ClassNone is the class of FaultNone.
	ClassNone FaultClass = iota
	// ClassRelay faults can be caused only by the relay.
	ClassRelay
	// ClassDeclared faults are stated by the relay, and may have begun upstream of it.
	ClassDeclared
	// ClassPath faults can also be caused by the observer's path, its clock or the publisher. They count against a
	// relay only while another relay serves the same observer.
	ClassPath
)

// GetClass returns who can have caused the fault.
func (f Fault) GetClass() FaultClass {
	switch f {
	case FaultNone:
		return ClassNone
	case FaultSkip, FaultInvalid:
		return ClassRelay
	case FaultDeclaredGap, FaultStall:
		return ClassDeclared
	default:
		return ClassPath
	}
}

func (f Fault) String() string {
	return [...]string{"none", "skip", "invalid frame", "declared gap", "stall", "disconnected", "silence", "late", "unauthenticated fault"}[f]
}
