// Package simulation runs whole clusters on virtual time under random faults, and checks what their
// clients saw against the store's promises. It contains only tests; see docs/simulation.md.
package simulation
