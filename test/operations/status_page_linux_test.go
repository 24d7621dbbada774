package operations

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/test/testcluster"
)

// startWithWrappedNode starts three nodes, the last of them through the command wrapper.
func startWithWrappedNode(t *testing.T, wrapper ...string) *testcluster.Cluster {
	wrappers := [][]string{nil, nil, wrapper}
	return testcluster.Start(t, localcluster.Config{NodeCount: 3, PartitionCount: 6, WrapCommand: func(index int) []string { return wrappers[index] }})
}

func TestStatusPageShowsAFullDisk(t *testing.T) {
	t.Parallel()
	const diskSize = 100 << 20
	mountPoint := t.TempDir()
	if err := unix.Mount("tmpfs", mountPoint, "tmpfs", 0, fmt.Sprint("size=", diskSize)); err != nil {
		t.Skipf("cannot mount a tmpfs: %v", err)
	}
	t.Cleanup(func() { require.NoError(t, unix.Unmount(mountPoint, unix.MNT_DETACH)) })
	node := startWithWrappedNode(t, "sh", "-c", `exec "$@" --data-dir="$0"/data`, mountPoint).Nodes()[2]
	require.ErrorIs(t, os.WriteFile(filepath.Join(mountPoint, "filler"), make([]byte, diskSize), 0o600), unix.ENOSPC)

	b := openPage(t, node.GetURL("/"))
	b.waitForText("#problems li", `disk full node \d has a nearly full disk: .* of 100 MiB are free`)
	b.waitForText(degradedNodeRows, "disk full.* "+node.Address)
	b.saveScreenshot("full-disk")
}

func TestStatusPageShowsASlowDisk(t *testing.T) {
	t.Parallel()
	testcluster.RequireTools(t, "strace")
	// With -D, the traced command keeps its process ID.
	tracer := []string{"strace", "-D", "-f", "--seccomp-bpf", "-o", os.DevNull,
		"--trace=fdatasync,io_uring_setup", "--inject=io_uring_setup:error=EPERM", "--inject=fdatasync:delay_exit=80ms"}
	if output, err := exec.Command(tracer[0], append(tracer[1:], "true")...).CombinedOutput(); err != nil || len(output) > 0 {
		t.Skipf("strace cannot delay syncs: %v %s", err, output)
	}
	cluster := startWithWrappedNode(t, tracer...)
	b := openPage(t, cluster.Nodes()[0].GetURL("/"))
	slowNode := cluster.Nodes()[2]
	testcluster.WaitUntil(t, "the node has measured its slow syncs", func() bool {
		cluster.PutKeys(t, testcluster.MakeKeys("key", 20), func(int) []byte { return nil })
		metrics, err := testcluster.ReadMetrics(slowNode)
		require.NoError(t, err)
		return metrics[`telwick_node_problem{kind="disk_slow"}`] == 1
	})
	b.waitForText("#problems li", `disk slow node \d has a slow disk`)
	b.waitForText(degradedNodeRows, "disk slow.* "+slowNode.Address)
	b.saveScreenshot("slow-disk")
}

// Chromium on Linux reads CAs and client certificates from the NSS database in $HOME.
const importCertificatesScript = `
database=$HOME/.pki/nssdb
mkdir -p "$database" "$HOME/profile/Default"
certutil -d "sql:$database" -N --empty-password
certutil -d "sql:$database" -A -n telwick -t C,, -i ca.crt
if [ "$0" = true ]; then
  openssl pkcs12 -export -in client.crt -inkey client.key -out client.p12 -passout pass:test
  pk12util -d "sql:$database" -i client.p12 -W test
fi
echo '{"profile": {"content_settings": {"exceptions": {"auto_select_certificate":
  {"https://127.0.0.1:*,*": {"setting": {"filters": [{}]}}}}}}}' > "$HOME/profile/Default/Preferences"`

func TestStatusPageOverTLSNeedsTheReadRole(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("certutil"); err != nil {
		t.Skipf("install libnss3-tools: %v", err)
	}
	certsDirectory, readerDirectory := filepath.Join(t.TempDir(), "certs"), filepath.Join(t.TempDir(), "reader")
	runCommand(t, exec.Command(testcluster.GetBinary(t), "certs", "create", "--certs-dir", certsDirectory))
	cluster := testcluster.Start(t, localcluster.Config{NodeCount: 3, PartitionCount: 4, CertsDirectory: certsDirectory, SkipInit: true})
	require.NoError(t, cluster.Init(t.Context()))
	runCommand(t, cluster.NewCommand(t.Context(), "certs", "issue", "--role", "read", "--output", readerDirectory))
	node, otherNode := cluster.Nodes()[0], cluster.Nodes()[1]
	openSecurePage := func(hasCertificate bool) *browser {
		homeDirectory := t.TempDir()
		setup := exec.Command("sh", "-ec", importCertificatesScript, fmt.Sprint(hasCertificate))
		setup.Dir, setup.Env = readerDirectory, append(os.Environ(), "HOME="+homeDirectory)
		runCommand(t, setup)
		return openPage(t, node.GetURL("/"), chromedp.Env("HOME="+homeDirectory), chromedp.UserDataDir(filepath.Join(homeDirectory, "profile")))
	}

	reader := openSecurePage(true)
	reader.waitForText("#summary", "Nodes up 3 / 3")
	reader.followLink(fmt.Sprintf("#node-rows a[href=%q]", otherNode.GetURL("/")))
	reader.waitForText("#cluster", "as seen by "+otherNode.HTTPAddress)
	reader.runSteps(chromedp.SetValue(chromedp.CSS("#search-kind"), "key"))
	reader.replaceInput("#search-text", "photo-1"+kb.Enter)
	reader.waitForText("#search-result", "^The key maps to partition ")
	reader.saveScreenshot("tls")

	anonymous := openSecurePage(false)
	for _, path := range []string{"/", "/assets/main.js", "/status.json", "/partition.json?key=photo-1"} {
		require.EqualValues(t, http.StatusUnauthorized, runAction(anonymous, chromedp.NavigateResponse(node.GetURL(path))).Status, path)
	}
}
