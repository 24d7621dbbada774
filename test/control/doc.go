// Package control tests the control plane and its commands on clusters of real processes.
package control
