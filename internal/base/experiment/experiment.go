// Package experiment switches between prototypes within a run, at the same moments in every process.
package experiment

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

const period = 250 * time.Millisecond

var current atomic.Pointer[string]

// IsActive reports whether the process has variants.
func IsActive() bool { return *current.Load() != "" }

var periodContext atomic.Pointer[context.Context]

// GetPeriod returns a context that ends with the current period.
func GetPeriod() context.Context { return *periodContext.Load() }

// Has reports whether the current variant of TELWICK_VARIANTS, a list with semicolons, contains option.
func Has(option string) bool { return strings.Contains(*current.Load(), option) }

func init() {
	variants := strings.Split(os.Getenv("TELWICK_VARIANTS"), ";")
	current.Store(&variants[0])
	periodContext.Store(new(context.Background()))
	if len(variants) == 1 || len(os.Args) < 2 || os.Args[1] != "server" {
		return
	}
	log, _ := os.OpenFile(os.Getenv("TELWICK_VARIANT_LOG"), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
	go func() {
		var before, after syscall.Rusage
		cancel := func() {}
		for {
			index := time.Now().UnixNano() / int64(period)
			count := int64(len(variants))
			variant := variants[rand.New(rand.NewPCG(uint64(index/count), 1)).Perm(len(variants))[index%count]]
			current.Store(&variant)
			ctx, cancelNext := context.WithCancel(context.Background())
			periodContext.Store(&ctx)
			cancel()
			cancel = cancelNext
			time.Sleep(time.Until(time.Unix(0, (index+1)*int64(period))))
			_ = syscall.Getrusage(0, &after)
			fmt.Fprintln(log, index, variant, (after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano())/1000, after.Nvcsw-before.Nvcsw, after.Nivcsw-before.Nivcsw)
			before = after
		}
	}()
}
