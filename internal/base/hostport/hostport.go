// Package hostport validates network addresses.
package hostport

import (
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"strconv"
)

var hostNamePattern = regexp.MustCompile(`^[\w.-]*$`)

// ValidateListener returns an error unless address is HOST:PORT and nothing else, where HOST is an IP
// address, a host name, or empty for every interface.
func ValidateListener(address string) error {
	host, portText, err := net.SplitHostPort(address)
	_, ipErr := netip.ParseAddr(host)
	isHostValid := ipErr == nil || hostNamePattern.MatchString(host)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	if err != nil || !isHostValid || portErr != nil || port == 0 {
		return fmt.Errorf("address %q is not HOST:PORT with a port from 1 to 65535", address)
	}
	return nil
}

// ValidateEndpoint is ValidateListener for an address to dial. An empty host, as from an unset
// variable, would select the local machine.
func ValidateEndpoint(address string) error {
	if host, _, err := net.SplitHostPort(address); err == nil && host == "" {
		return fmt.Errorf("address %q is not HOST:PORT: it has no host", address)
	}
	return ValidateListener(address)
}
