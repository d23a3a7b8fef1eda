package cli

import (
	"errors"
	"maps"
	"slices"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/subscriber"
)

// watchProgress decides from a watchlist's events when subscribe exits: if an argument cannot start, or once nothing is
// subscribed and every argument has ended.
type watchProgress struct {
	getListingStatus func(wildcard string) subscriber.ListingStatus
	// arguments has each name and wildcard.
	arguments    map[string]*argumentState
	isSubscribed map[string]bool
	// refusals has the final errors, other than a closure after all messages, of the streams that have not resumed since.
	refusals      map[string]error
	hasSubscribed bool
}

type argumentState struct{ hasStarted, hasEnded bool }

func newWatchProgress(names []string) *watchProgress {
	p := &watchProgress{arguments: map[string]*argumentState{}, isSubscribed: map[string]bool{}, refusals: map[string]error{}}
	for _, name := range names {
		p.arguments[name] = &argumentState{}
	}
	return p
}

func isFinalError(err error) bool {
	return errors.Is(err, subscriber.ErrUnknownStream) || errors.Is(err, subscriber.ErrDenied) || errors.Is(err, subscriber.ErrUntrusted)
}

func (p *watchProgress) recordSubscription(name string) {
	p.isSubscribed[name], p.hasSubscribed = true, true
	if !errors.Is(p.refusals[name], subscriber.ErrUnknownStream) { // The closed stream's messages remain lost.
		delete(p.refusals, name)
	}
	if argument := p.arguments[name]; argument != nil {
		*argument = argumentState{hasStarted: true}
	}
}

// recordFailure returns the error that ends the command, or nil.
func (p *watchProgress) recordFailure(event *subscriber.Event) error {
	name, err, isWildcard := event.StreamName, event.Err, protocol.IsWildcard(event.StreamName)
	if argument := p.arguments[name]; argument != nil {
		isResumed := event.Cursor != 0 && len(p.arguments) > 1
		isListed := isWildcard && (p.hasSubscribed || p.getListingStatus(name).HasSucceeded)
		if !argument.hasStarted && !isResumed && !isListed {
			return err
		}
		argument.hasStarted, argument.hasEnded = true, argument.hasEnded || isFinalError(err)
	}
	if isDrained := p.isSubscribed[name] && errors.Is(err, subscriber.ErrUnknownStream); isFinalError(err) && !isDrained && !isWildcard {
		p.refusals[name] = err
	}
	if delete(p.isSubscribed, name); len(p.isSubscribed) > 0 {
		return nil
	}
	for name, argument := range p.arguments {
		if protocol.IsWildcard(name) {
			if err = p.getListingStatus(name).Err; !isFinalError(err) { // No event reports that a listing works again.
				return nil
			}
		} else if !argument.hasEnded {
			return nil
		}
	}
	return err
}

// findRefusal returns an error by which the command has missed messages, and that exitErr does not state already, or nil.
func (p *watchProgress) findRefusal(exitErr error) error {
	refusals := slices.Collect(maps.Values(p.refusals))
	for name := range p.arguments {
		refusals = append(refusals, p.getListingStatus(name).Err)
	}
	for _, refusal := range refusals {
		isStated := errors.Is(exitErr, refusal) || errors.Is(refusal, subscriber.ErrDenied) && errors.Is(exitErr, subscriber.ErrDenied)
		if isFinalError(refusal) && !isStated {
			return refusal
		}
	}
	return nil
}
