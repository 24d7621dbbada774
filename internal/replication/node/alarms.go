package node

import (
	"log/slog"
	"slices"
	"sync"
)

const maxAlarms = 64

// alarmList holds the last distinct events that need an operator's attention. It is thread-safe.
type alarmList struct {
	logger *slog.Logger
	mutex  sync.Mutex
	alarms []string
}

func (a *alarmList) raise(alarm string) {
	a.logger.Error(alarm)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !slices.Contains(a.alarms, alarm) {
		a.alarms = append(slices.Delete(a.alarms, 0, max(len(a.alarms)+1-maxAlarms, 0)), alarm)
	}
}

func (a *alarmList) list() []string {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.Clone(a.alarms)
}
