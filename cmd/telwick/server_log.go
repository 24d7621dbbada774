package main

import (
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc/grpclog"

	"github.com/telwick/telwick/internal/base/logbuffer"
)

// logFlushTimeout bounds each wait of an exiting server for its log output.
const logFlushTimeout = time.Second

// serverLog is the log of a server process. No fault of its output blocks or ends the process.
type serverLog struct {
	logger *slog.Logger
	buffer *logbuffer.Writer
}

// startServerLog also directs the logs of libraries to output.
func startServerLog(output io.Writer, format, levelName string, metrics prometheus.Registerer) (*serverLog, error) {
	buffer := logbuffer.New(output)
	logger, err := newServerLogger(buffer, format, levelName)
	if err != nil {
		return nil, err
	}
	signal.Ignore(syscall.SIGPIPE)
	slog.SetDefault(logger)
	grpclog.SetLoggerV2(grpclog.NewLoggerV2(io.Discard, io.Discard, slog.NewLogLogger(logger.Handler(), slog.LevelError).Writer()))
	metrics.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "telwick_log_lines_dropped_total", Help: "Log lines that were lost because standard error was blocked or failed.",
	}, func() float64 { return float64(buffer.GetDroppedCount()) }))
	go buffer.Run(func(count int64) { logger.Warn("log lines were dropped", "count", count) })
	return &serverLog{logger, buffer}, nil
}

// prepareExit flushes the log. After a failure, it also ends the process unless that happens within
// logFlushTimeout, because printing the failure can block too.
func (l *serverLog) prepareExit(failure error) {
	l.buffer.Stop(logFlushTimeout)
	if failure != nil {
		time.AfterFunc(logFlushTimeout, func() { os.Exit(getExitCode(failure)) })
	}
}

func newServerLogger(output io.Writer, format, levelName string) (*slog.Logger, error) {
	var level slog.Level
	if err := level.UnmarshalText([]byte(levelName)); err != nil {
		return nil, fmt.Errorf("--log-level is %q; expected debug, info, warn or error", levelName)
	}
	options := &slog.HandlerOptions{Level: level}
	switch format {
	case "text":
		return slog.New(slog.NewTextHandler(output, options)), nil
	case "json":
		return slog.New(slog.NewJSONHandler(output, options)), nil
	}
	return nil, fmt.Errorf("--log-format is %q; expected text or json", format)
}
