package main

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/pflag"

	"github.com/telwick/telwick/internal/job/blob"
)

// These lists hold the names of flags, of any command.
var (
	// An empty value disables HTTP, or starts a loop over pages.
	flagsThatMayBeEmpty = []string{"http-listen", "token"}
	// A repeated flag keeps only its last value, which here would silently drop an input or a selection.
	singleUseFlags = []string{
		"base", "baseline", "cluster-id", "contains", "end", "exclude", "from", "holds", "if-version", "keep", "key", "prefix",
		"resume", "segment", "start-key", "to-cluster-id", "token", "zone",
	}
	localPathFlags = []string{"certs-dir", "checkpoint", "data-dir", "report", "to-certs-dir"}
)

// checkedValue is a string or integer flag that refuses the usual mistakes of a script.
type checkedValue struct {
	pflag.Value
	flag      *pflag.Flag
	isInteger bool
}

// addValueChecks makes flag a checkedValue, if it holds strings or an integer.
func addValueChecks(flag *pflag.Flag) {
	isInteger := slices.Contains([]string{"int", "int64", "uint64"}, flag.Value.Type())
	if isInteger || slices.Contains([]string{"string", "stringSlice", segmentValue{}.Type()}, flag.Value.Type()) {
		flag.Value = checkedValue{Value: flag.Value, flag: flag, isInteger: isInteger}
	}
}

func (s checkedValue) Set(text string) error {
	if number, err := strconv.ParseUint(text, 10, 64); s.isInteger && err == nil {
		text = strconv.FormatUint(number, 10) // pflag would read a leading zero as octal.
	}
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

// checkDroppedArguments refuses an argument that pflag has silently dropped, because it looks like a flag of `go test`.
func checkDroppedArguments(flags *pflag.FlagSet, arguments []string) error {
	for index := 0; index < len(arguments) && arguments[index] != "--"; index++ {
		if strings.HasPrefix(arguments[index], "-test.") {
			return fmt.Errorf("unknown flag %s; put -- before an argument that starts with a dash", arguments[index])
		}
		name, isFlag := strings.CutPrefix(arguments[index], "--")
		if flag := flags.Lookup(name); isFlag && flag != nil && flag.NoOptDefVal == "" {
			index++ // The next argument is its value.
		}
	}
	return nil
}
