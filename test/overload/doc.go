// Package overload tests whole clusters on virtual time under more writes than they can take, and beside one slow node.
package overload
