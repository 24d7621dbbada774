package controller

import (
	"slices"
	"strings"

	"github.com/telwick/telwick/internal/control/cuts"
	"github.com/telwick/telwick/internal/control/jobrecord"
)

// IsSystemKey reports whether key has the form of a key of the system partition.
func IsSystemKey(key []byte) bool {
	hasPrefix := func(prefix string) bool { return strings.HasPrefix(string(key), prefix) }
	return slices.Contains([]string{formatKey, versionKey, featureLevelsKey, leaseMembershipKey, recoveryKey, barrierKey}, string(key)) ||
		slices.ContainsFunc([]string{nodePrefix, routePrefix, settingPrefix, cuts.KeyPrefix}, hasPrefix) || jobrecord.IsKey(string(key))
}
