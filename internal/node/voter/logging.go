package voter

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// etcdLogger passes on etcd's warnings and errors, each message at most once a
// minute. Where etcd would end the process it calls fail instead.
func etcdLogger(log *slog.Logger, fail func(error)) *zap.Logger {
	core := zapcore.NewSamplerWithOptions(slogCore{zapcore.WarnLevel, log.With("part", "etcd")}, time.Minute, 1, 0)
	return zap.New(core, zap.WithFatalHook(parkHook(fail)), zap.WithPanicHook(parkHook(fail)))
}

// parkHook never returns: etcd must not go on past, say, a failed fsync.
type parkHook func(error)

func (fail parkHook) OnWrite(entry *zapcore.CheckedEntry, fields []zapcore.Field) {
	fail(fmt.Errorf("the ledger's member cannot go on, restart the node: %s %v", entry.Message, attributes(fields)))
	select {}
}

type slogCore struct {
	zapcore.LevelEnabler
	log *slog.Logger
}

func (c slogCore) With(fields []zapcore.Field) zapcore.Core {
	return slogCore{c.LevelEnabler, c.log.With(attributes(fields)...)}
}

func (c slogCore) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if !c.Enabled(entry.Level) {
		return checked
	}
	return checked.AddCore(entry, c)
}

func (c slogCore) Write(entry zapcore.Entry, fields []zapcore.Field) error {
	level := slog.LevelWarn
	if entry.Level > zapcore.WarnLevel {
		level = slog.LevelError
	}
	c.log.Log(context.Background(), level, entry.Message, attributes(fields)...)
	return nil
}

func (slogCore) Sync() error { return nil }

func attributes(fields []zapcore.Field) []any {
	encoder := zapcore.NewMapObjectEncoder()
	for _, f := range fields {
		f.AddTo(encoder)
	}
	var attrs []any
	for _, key := range slices.Sorted(maps.Keys(encoder.Fields)) {
		attrs = append(attrs, slog.Any(key, encoder.Fields[key]))
	}
	return attrs
}
