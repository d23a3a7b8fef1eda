package rpc

// ClockHeader carries, in a keepalive, the relay's wall clock in decimal milliseconds since the Unix epoch.
const ClockHeader = "Streamjury-Clock-V1"
