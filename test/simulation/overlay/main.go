// Command overlay writes a build overlay under which a testing/synctest bubble replays exactly from
// the environment variable REPLAY_SEED. It edits copies of the installed toolchain's files, and prints
// the path for go test -overlay. Never build a server with it. With PLANTED_BUG, it also edits the
// repository in the working directory; see plantedBugs.
package main

import (
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

//go:embed *.go.txt
var additions embed.FS

// addedFiles maps a new file below GOROOT/src to its name in additions.
var addedFiles = map[string]string{
	"runtime/replay.go":               "runtime.go.txt",
	"internal/runtime/maps/replay.go": "maps.go.txt",
}

// edit replaces each match of pattern in the files below GOROOT/src that match glob. Any number of
// matches other than matchCount is an error, so that a new Go release cannot drop an edit silently.
type edit struct {
	glob, pattern, replacement string
	matchCount                 int
}

// prependStatement inserts statement at the start of a function. Line numbers do not change.
func prependStatement(path, function, statement string) edit {
	return edit{path, `(?m)^func ` + regexp.QuoteMeta(function) + `\(.*\{$`, "$0 " + statement, 1}
}

var edits = []edit{
	// Scheduling.
	{"runtime/synctest.go", `gp\.bubble = bubble\n\tdefer`, "startReplay(gp); $0", 1},
	prependStatement("runtime/proc.go", "runqput", "if enqueueBubbleGoroutine(gp) { return }"),
	{"runtime/proc.go", `now, pollUntil, _ := pp\.timers\.check\(0, nil\)`, "$0; chooseOwner(pp)", 1},
	prependStatement("runtime/proc.go", "park_m", "releaseOwnershipAtPark(gp)"),
	{"runtime/proc.go", `execute\(gp, true\) // Schedule it back`, "takeOwnership(gp); $0", 1},
	{"runtime/coro.go", `gogo\(&gnext\.sched\)`, "takeOwnership(gnext); $0", 1},
	prependStatement("runtime/proc.go", "goexit0", "releaseOwnership(gp)"),
	prependStatement("runtime/proc.go", "gosched_m", "if releaseOwnership(gp) { goyield_m(gp) }"),
	prependStatement("runtime/chan.go", "chansend", "forceRandomYield()"),
	prependStatement("internal/sync/mutex.go", "(m *Mutex) Lock", "forceRandomYield()"),
	{"internal/sync/runtime.go", `\z`, "\n//go:linkname forceRandomYield\nfunc forceRandomYield()\n", 1},
	// A mutex measures starvation in real time.
	prependStatement("runtime/sema.go", "internal_sync_nanotime", "if isReplaying() { return getg().bubble.now }"),

	// Random numbers.
	{"runtime/rand.go", `globalRand\.state\.Init\(\*seed\)`, "clear(seed[:]); $0", 1},
	{"runtime/rand.go", `mp\.cheaprand = rand\(\)`, "mp.cheaprand = bootstrapRand()", 1},
	prependStatement("runtime/rand.go", "rand", "if isReplaying() { return drawReplayRandom() }"),
	prependStatement("runtime/rand.go", "maps_rand", "if true { return mixBits(replay.randomState) }"),
	{"runtime/select.go", `cheaprandn\(`, "randn(", 1},
	// A timer draws its rank only once. A select adds its timers to the heap in address order, and the heap's layout
	// decides whether a stopped timer is added again. Only the timer of a Sleep lacks a rank when it is first added.
	{"runtime/time.go", `t\.rand = cheaprand\(\)`, "if t.rand == 0 { t.rand = uint32(drawReplayRandom()) | 1 }", 1},
	{"runtime/time.go", `t\.trace\("new"\)`, "$0; if isReplaying() { t.rand = uint32(drawReplayRandom()) | 1 }", 1},

	// Addresses must not affect the order of map keys, or of select cases on one channel.
	{"runtime/select.go", `// lock all the channels`, "sortSelectCases(scases, pollorder, lockorder) $0", 1},
	{"internal/runtime/maps/[mrt]*.go", `typ\.Hasher\((.*), m\.seed\)`, "hashKeyWithoutAddress(typ, $1)", 25},
	// A table cannot be split if its keys have equal hashes.
	{"internal/runtime/maps/table.go", `const maxTableCapacity = \d+`, "const maxTableCapacity = 1 << 13", 1},

	// The program must not observe when the garbage collector runs.
	prependStatement("sync/pool.go", "poolCleanup", "if true { return }"),
	prependStatement("runtime/mheap.go", "internal_weak_runtime_registerWeakPointer", "retainWeakTarget(p)"),
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: overlay OUTPUT_DIRECTORY | -list-bugs")
	}
	if os.Args[1] == "-list-bugs" {
		fmt.Println(strings.Join(slices.Sorted(maps.Keys(plantedBugs)), "\n"))
		return
	}
	path, err := generateOverlay(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(path)
}

func generateOverlay(outputDirectory string) (overlayPath string, err error) {
	goRoot, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOROOT: %w", err)
	}
	sourceDirectory := filepath.Join(strings.TrimSpace(string(goRoot)), "src")
	contents := map[string][]byte{}
	for _, e := range edits {
		if err := e.editFiles(sourceDirectory, contents); err != nil {
			return "", fmt.Errorf("the overlay does not fit the Go release in %s: %w", sourceDirectory, err)
		}
	}
	for path, name := range addedFiles {
		contents[filepath.Join(sourceDirectory, path)], err = additions.ReadFile(name)
		if err != nil {
			return "", err
		}
	}
	if name := os.Getenv("PLANTED_BUG"); name != "" {
		if err := plantBug(".", name, contents); err != nil {
			return "", err
		}
	}
	return writeOverlay(outputDirectory, contents)
}

// editFiles stores the edited files in contents, by path.
func (e edit) editFiles(sourceDirectory string, contents map[string][]byte) error {
	paths, err := filepath.Glob(filepath.Join(sourceDirectory, e.glob))
	if err != nil {
		return err
	}
	pattern, matchCount := regexp.MustCompile(e.pattern), 0
	for _, path := range paths {
		content, isEdited := contents[path]
		if !isEdited {
			content, err = os.ReadFile(path)
			if err != nil {
				return err
			}
		}
		matches := pattern.FindAllIndex(content, -1)
		if len(matches) > 0 {
			matchCount += len(matches)
			contents[path] = pattern.ReplaceAll(content, []byte(e.replacement))
		}
	}
	if matchCount != e.matchCount {
		return fmt.Errorf("%s has %d matches of %q, expected %d", e.glob, matchCount, e.pattern, e.matchCount)
	}
	return nil
}

func writeOverlay(outputDirectory string, contents map[string][]byte) (overlayPath string, err error) {
	outputDirectory, err = filepath.Abs(outputDirectory)
	if err != nil {
		return "", err
	}
	errs := []error{os.MkdirAll(outputDirectory, 0o700)}
	replacements := map[string]string{}
	for path, content := range contents {
		replacements[path] = filepath.Join(outputDirectory, strings.ReplaceAll(path, "/", "_")+".txt")
		errs = append(errs, os.WriteFile(replacements[path], content, 0o600))
	}
	encoded, err := json.Marshal(map[string]any{"Replace": replacements})
	overlayPath = filepath.Join(outputDirectory, "overlay.json")
	return overlayPath, errors.Join(append(errs, err, os.WriteFile(overlayPath, encoded, 0o600))...)
}
