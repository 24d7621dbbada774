// Package setting defines the cluster settings: their names, defaults and valid values.
//
// The directory holds each setting as the text that the operator gave, and omits those never set.
package setting

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/writepolicy"
)

// Source holds the settings that were set. *directory.Table implements it.
type Source interface {
	// GetSetting returns "" for a setting that was never set.
	GetSetting(name string) string
}

// Definition describes a setting without its type.
type Definition struct {
	Name        string
	Default     string
	Description string
	validate    func(text string) error
}

// Setting is a setting whose text parses to a Value.
type Setting[Value any] struct {
	Definition
	parse func(text string) (Value, error)
}

// The settings.
var (
	AutoRecoverAfter = define("auto-recover-after", "off",
		"how long replicas wait for a missing node before a recovery that has every quorum starts by itself: a duration or off; "+
			"only for disks that are never restored", parseOptionalDuration)
	Balancer = define("balancer", "on", "whether replicas and leaders are rebalanced and busy partitions split: on or off; repair continues when off",
		parseSwitch)
	CheckInterval    = define("check-interval", "24h", "how often the replicas of each partition are compared in the background", parseDuration)
	DeadAfter        = define("dead-after", "5m", "how long a node is down before its replicas are replaced", parseDuration)
	MaxAtomicTagSize = define("max-atomic-tag-size", "2GiB",
		"the size of keys and values below which no split divides a tag, so that its atomic batches work", parseTagSize)
	MaxCutAge       = define("max-cut-age", "auto", "how long a cut can last: a duration, of which half of purge-after counts, or auto for a third of purge-after", parseCutAge)
	MaxFeatureLevel = define("max-feature-level", "auto", "the highest feature level, which keeps a rollback possible: a number or auto", parseFeatureLevel)
	MaxMoves        = define("max-moves-per-node", "2", "how many replicas a node receives at once, and how many it sends", parseMoveCount)
	PurgeAfter      = define("purge-after", "24h", "the time within which deleted and overwritten values leave the disks", parseDuration)
	ReadOnly        = define("read-only", "off", "whether puts and deletes are refused: on or off", parseSwitch)
	Replicas        = define("replicas", "3", "the number of voters of each data partition: 3, or 5 to survive the loss of any two nodes", parseReplicaCount)
	SplitSize       = define("split-size", "auto", "the size of keys and values above which a partition splits: a size or auto", parseSplitSize)

	WriteLatencyTarget = define("write-latency-target", writepolicy.DefaultTarget.String(),
		"the write p99 within which nodes batch writes and admit large batches; 0 delays no write", parseLatencyTarget)
)

// List returns every setting, ordered by name.
func List() []Definition {
	return []Definition{
		AutoRecoverAfter.Definition, Balancer.Definition, CheckInterval.Definition, DeadAfter.Definition, MaxAtomicTagSize.Definition,
		MaxCutAge.Definition, MaxFeatureLevel.Definition, MaxMoves.Definition, PurgeAfter.Definition, ReadOnly.Definition, Replicas.Definition,
		SplitSize.Definition, WriteLatencyTarget.Definition,
	}
}

func define[Value any](name, defaultText, description string, parse func(string) (Value, error)) Setting[Value] {
	validate := func(text string) error {
		_, err := parse(text)
		return err
	}
	return Setting[Value]{Definition{name, defaultText, description, validate}, parse}
}

// GetText returns the current value as text.
func (d Definition) GetText(source Source) string {
	return cmp.Or(source.GetSetting(d.Name), d.Default)
}

// Get returns the current value, or the default if this version cannot parse it.
func (s Setting[Value]) Get(source Source) Value {
	value, err := s.parse(s.GetText(source))
	if err != nil {
		value, _ = s.parse(s.Default)
	}
	return value
}

// Parse returns the value of text.
func (s Setting[Value]) Parse(text string) (Value, error) { return s.parse(text) }

// Find returns the setting with name, or an INVALID_ARGUMENT error.
func Find(name string) (Definition, error) {
	var names []string
	for _, definition := range List() {
		if definition.Name == name {
			return definition, nil
		}
		names = append(names, definition.Name)
	}
	return Definition{}, pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "unknown setting %q; the settings are %s", name, strings.Join(names, ", "))
}

// Validate returns an INVALID_ARGUMENT error unless name is a setting that accepts text.
func Validate(name, text string) error {
	definition, err := Find(name)
	if err != nil {
		return err
	}
	if err := definition.validate(text); err != nil {
		return pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "invalid value %q for %s: %v", text, name, err)
	}
	return nil
}

func parseSwitch(text string) (bool, error) {
	isOn := strings.EqualFold(text, "on")
	if !isOn && !strings.EqualFold(text, "off") {
		return false, errors.New("expected on or off")
	}
	return isOn, nil
}

func parseDuration(text string) (time.Duration, error) {
	duration, err := time.ParseDuration(text)
	if err != nil || duration < time.Second {
		return 0, errors.New("expected a duration of at least 1s, such as 30s or 5m")
	}
	return duration, nil
}

// parseOptionalDuration returns 0 for off.
func parseOptionalDuration(text string) (time.Duration, error) {
	if strings.EqualFold(text, "off") {
		return 0, nil
	}
	duration, err := parseDuration(text)
	if err != nil {
		return 0, fmt.Errorf("%w, or off", err)
	}
	return duration, nil
}

func parseLatencyTarget(text string) (time.Duration, error) {
	target, err := time.ParseDuration(text)
	if err != nil || (target != 0 && target < time.Millisecond) || target > writepolicy.MaxTarget {
		return 0, fmt.Errorf("expected 0, or a duration from 1ms to %v", writepolicy.MaxTarget)
	}
	return target, nil
}

// parseSplitSize returns 0 for auto.
func parseSplitSize(text string) (int64, error) {
	if strings.EqualFold(text, "auto") {
		return 0, nil
	}
	size, err := humanize.ParseBytes(text)
	if err != nil || size < humanize.KiByte || size > humanize.TiByte {
		return 0, errors.New("expected auto, or a size from 1KiB to 1TiB, such as 64MiB")
	}
	return int64(size), nil
}

func parseTagSize(text string) (int64, error) {
	size, err := humanize.ParseBytes(text)
	if err != nil || size > humanize.TiByte {
		return 0, errors.New("expected a size from 0 to 1TiB, such as 2GiB")
	}
	return int64(size), nil
}

func parseFeatureLevel(text string) (feature.Level, error) {
	if strings.EqualFold(text, "auto") {
		return math.MaxUint32, nil
	}
	level, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, errors.New("expected auto, or a level such as the one that `telwick cluster status` shows")
	}
	return feature.Level(level), nil
}

func parseReplicaCount(text string) (int, error) {
	count, err := strconv.Atoi(text)
	if err != nil || (count != pb.ReplicationFactor && count != pb.MaxReplicationFactor) {
		return 0, errors.New("expected 3 or 5")
	}
	return count, nil
}

func parseMoveCount(text string) (int, error) {
	const maxCount = 64
	count, err := strconv.Atoi(text)
	if err != nil || count < 1 || count > maxCount {
		return 0, fmt.Errorf("expected an integer from 1 to %d", maxCount)
	}
	return count, nil
}
