package main

import (
	"errors"
	"slices"

	"github.com/spf13/pflag"

	"github.com/telwick/telwick/internal/job/blob"
)

// These lists hold the names of string flags, of any command.
var (
	// An empty value disables HTTP, or starts a loop over pages.
	flagsThatMayBeEmpty = []string{"http-listen", "token"}
	// A repeated flag keeps only its last value, which here would silently drop an input or a selection.
	singleUseFlags = []string{"baseline", "holds", "key", "prefix", "segment"}
	localPathFlags = []string{"certs-dir", "checkpoint", "data-dir", "report", "to-certs-dir"}
)

// checkedString is a string flag that refuses the usual mistakes of a script.
type checkedString struct {
	pflag.Value
	flag *pflag.Flag
}

// addValueChecks makes flag a checkedString, if it is a string.
func addValueChecks(flag *pflag.Flag) {
	if flag.Value.Type() == "string" {
		flag.Value = checkedString{Value: flag.Value, flag: flag}
	}
}

func (s checkedString) Set(text string) error {
	switch name := s.flag.Name; {
	case text == "" && !slices.Contains(flagsThatMayBeEmpty, name):
		return errors.New("the value is empty, as from an unset variable")
	case s.flag.Changed && slices.Contains(singleUseFlags, name):
		return errors.New("the flag may be given only once")
	case slices.Contains(localPathFlags, name):
		if err := blob.CheckPath(text); err != nil {
			return err
		}
	}
	return s.Value.Set(text)
}
