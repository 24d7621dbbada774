package jobs

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/bench/photo"
	"github.com/telwick/telwick/test/jobtest"
)

const nobodyID = 65534

// postgres is a primary with any number of standbys, of which one must confirm each commit.
type postgres struct {
	directory string
	ports     []string
}

// run runs a PostgreSQL program against the primary. PostgreSQL refuses to run as root.
func (p *postgres) run(b *testing.B, program string, arguments ...string) string {
	command := exec.Command(program, arguments...)
	command.Dir, command.Env = p.directory, append(os.Environ(), "PGHOST=127.0.0.1", "PGPORT="+p.ports[0], "PGUSER=postgres", "PGDATABASE=postgres")
	if os.Getuid() == 0 {
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobodyID, Gid: nobodyID}}
	}
	return strings.TrimSpace(jobtest.StartCommand(b, command).WaitForExit(b, 0).Stdout)
}

func startPostgres(b *testing.B, copyCount int) *postgres {
	directory, err := os.MkdirTemp("", "telwick-postgres")
	require.NoError(b, err)
	b.Cleanup(func() { os.RemoveAll(directory) })
	if os.Getuid() == 0 {
		require.NoError(b, os.Chown(directory, nobodyID, nobodyID))
	}
	p := &postgres{directory: directory}
	for index := range copyCount {
		address, err := localcluster.FindFreeAddress()
		require.NoError(b, err)
		_, port, _ := net.SplitHostPort(address)
		p.ports = append(p.ports, port)
		data := fmt.Sprint("data", index)
		if index == 0 {
			p.run(b, "initdb", "-D", data, "-U", "postgres", "-A", "trust", "--locale=C", "-E", "UTF8")
		} else {
			p.run(b, "pg_basebackup", "-D", data, "-R", "-c", "fast")
		}
		p.run(b, "pg_ctl", "start", "-w", "-D", data, "-l", data+".log", "-o",
			"-c listen_addresses=127.0.0.1 -c unix_socket_directories= -c shared_buffers=1GB -c max_wal_size=4GB -c wal_keep_size=2GB -c maintenance_work_mem=256MB -p "+port)
		b.Cleanup(func() { p.run(b, "pg_ctl", "stop", "-m", "immediate", "-D", data) })
	}
	if copyCount > 1 {
		p.run(b, "psql", "-c", "ALTER SYSTEM SET synchronous_standby_names = 'ANY 1 (*)'", "-c", "SELECT pg_reload_conf()")
	}
	return p
}

// loadPhotos partitions the table, because pg_dump and pg_restore run one job for each table.
func (p *postgres) loadPhotos(b *testing.B) {
	schema := "CREATE TABLE photos (key text PRIMARY KEY, value text) PARTITION BY HASH (key);"
	for index := range benchmarkPartitionCount {
		schema += fmt.Sprintf("CREATE TABLE photos%d PARTITION OF photos FOR VALUES WITH (MODULUS %d, REMAINDER %[1]d);", index, benchmarkPartitionCount)
	}
	rows := filepath.Join(p.directory, "rows")
	require.NoError(b, os.Rename(writeLines(b, "", *recordCount, func(dst []byte, index uint64) []byte {
		value := bytes.ReplaceAll(photo.AppendValue(nil, index, 1), []byte(`\`), []byte(`\\`))
		return fmt.Appendf(dst, "%s\t%s\n", photo.FormatKey(index), value)
	}), rows))
	p.run(b, "psql", "-c", schema, "-c", "COPY photos FROM '"+rows+"'", "-c", "VACUUM (FREEZE, ANALYZE)", "-c", "CHECKPOINT")
	require.NoError(b, os.Remove(rows))
}

// BenchmarkAgainstPostgreSQL needs the programs of PostgreSQL 16 or later on PATH, which
// test/peers/compare-backup.sh installs. Both systems keep three copies, and share the cores of this
// process with their tools.
func BenchmarkAgainstPostgreSQL(b *testing.B) {
	if _, err := exec.LookPath("pg_ctl"); err != nil {
		b.Skip(err)
	}
	peer := startPostgres(b, 3)
	peer.loadPhotos(b)
	source := startLoadedCluster(b)
	rates := rateTable{}
	for range *roundCount {
		waitForRewrites(b, source)
		export, overwrittenExport := b.TempDir(), b.TempDir()
		rates.measure("export", func() { source.Run(b, 0, "export", "--output", export) })
		overwritePhotos(b, source, *recordCount/20)
		rates.measure("export-overwritten", func() { source.Run(b, 0, "export", "--output", overwrittenExport) })
		require.NoError(b, os.RemoveAll(overwrittenExport))
		waitForRewrites(b, source) // They would take CPU from the peer.
		for _, compression := range []string{"gzip", "zstd:1", "lz4"} {
			require.NoError(b, os.RemoveAll(filepath.Join(peer.directory, "dump")))
			rates.measure("pg_dump-"+compression, func() { peer.run(b, "pg_dump", "-Fd", "-j8", "-Z", compression, "-f", "dump") })
			b.ReportMetric(measureBytesPerRecord(b, filepath.Join(peer.directory, "dump")), "pg_dump-"+compression+"-B/record")
		}

		destination := jobtest.StartCluster(b, 3, benchmarkPartitionCount)
		rates.measure("import", func() { destination.Run(b, 0, "import", export) })
		destination.Run(b, 0, "diff", export, destination.GetURL())
		destination.Discard(b)
		require.NoError(b, os.RemoveAll(export))

		peer.run(b, "createdb", "restored")
		rates.measure("pg_restore", func() { peer.run(b, "pg_restore", "-j8", "-d", "restored", "dump") })
		require.Equal(b, fmt.Sprint(*recordCount), peer.run(b, "psql", "-At", "-d", "restored", "-c", "SELECT count(*) FROM photos"))
		// Waiting for the standbys keeps their replay out of the next run.
		peer.run(b, "dropdb", "restored")
		for peer.run(b, "psql", "-At", "-c", "SELECT count(*) FROM pg_stat_replication WHERE replay_lsn < sent_lsn") != "0" {
			time.Sleep(100 * time.Millisecond)
		}
	}
	rates.report(b)
}
