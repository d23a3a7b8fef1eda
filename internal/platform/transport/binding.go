package transport

import "crypto/tls"

// BindingSize is the length of a connection binding.
const BindingSize = 32

// GetBinding returns the RFC 9266 channel binding, which both ends share and no other connection has.
func GetBinding(state tls.ConnectionState) ([]byte, error) {
	return state.ExportKeyingMaterial("EXPORTER-Channel-Binding", nil, BindingSize)
}
