package wan

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/must"
)

// pair returns a network with a host at each end of a path.
func pair(t testing.TB, mtu int, path Path) (n *Network, a, b *Host) {
	path.Between = [2]string{"a", "b"}
	n = New(mtu, 1, path)
	t.Cleanup(func() { n.Close() })
	a, err := n.Add("first", "a")
	if errors.Is(err, os.ErrPermission) || errors.Is(err, os.ErrNotExist) || errors.Is(err, errors.ErrUnsupported) {
		t.Skip(err)
	}
	must.Do(err)
	return n, a, must.Get(n.Add("second", "b"))
}

func connect(t testing.TB, from, to *Host) (sender, receiver net.Conn) {
	listener := must.Get(to.Listen())
	defer listener.Close()
	sender, receiver = must.Get(from.Dial(t.Context(), listener.Addr())), must.Get(listener.Accept())
	t.Cleanup(func() { sender.Close(); receiver.Close() })
	return sender, receiver
}

// transfer checks that random bytes arrive unchanged, and returns how long they took.
func transfer(t *testing.T, sender, receiver net.Conn, size int) time.Duration {
	sent, received := make([]byte, size), make([]byte, size)
	rand.Read(sent)
	began := time.Now()
	go sender.Write(sent)
	if _, err := io.ReadFull(receiver, received); err != nil || !bytes.Equal(sent, received) {
		t.Fatalf("other bytes arrived than were sent (error: %v)", err)
	}
	return time.Since(began)
}

// These tests have only lower limits on time, which a busy machine cannot break.

func TestTCPMeetsTheDelay(t *testing.T) {
	t.Parallel()
	const roundTrip = 40 * time.Millisecond
	_, a, b := pair(t, OrdinaryMTU, Path{RoundTrip: roundTrip})
	if took := must.Get(a.RoundTrip(t.Context(), b)); took < roundTrip {
		t.Errorf("a handshake took %v", took)
	}
	// From 10 packets, and doubling, a megabyte needs seven flights.
	sender, receiver := connect(t, a, b)
	if took := transfer(t, sender, receiver, 1e6); took < 4*roundTrip {
		t.Errorf("a new connection carried a megabyte in %v, with no slow start", took)
	}
}

func TestLossTakesSinglePackets(t *testing.T) {
	t.Parallel()
	const size = 6_000_000
	n, a, b := pair(t, OrdinaryMTU, Path{RoundTrip: time.Millisecond, Loss: 0.02})
	sender, receiver := connect(t, a, b)
	transfer(t, sender, receiver, size)
	c := n.Totals().Ways[Way{"a", "b"}]
	// Whatever was lost had to be sent again.
	if c.Lost < c.Packets/100 || c.Lost > c.Packets*3/100 || c.Packets < size/1448+c.Lost*9/10 {
		t.Errorf("%+v", c)
	}
}

func TestAPartHasOnlyItsPackets(t *testing.T) {
	const tcp, data = virtioBytes + ipBytes, virtioBytes + ipBytes + 20
	f := append(make(frame, data), "aabbccdde"...)
	f[gsoTypeAt], f[segmentSizeAt], f[virtioBytes], f[tcp+tcpLengthAt], f[tcp+flagsAt] = 1, 2, 0x45, 0x50, finAndPush
	var got []string
	for _, p := range f.without([]int{0, 3}) {
		got = append(got, fmt.Sprintln(string(p[data:]), p[tcp+sequenceAt+3], p[tcp+flagsAt], p.segmentBytes(),
			p[virtioBytes+lengthAt+1], checksum(p[virtioBytes:tcp])))
	}
	if want := []string{"bbcc 2 0 2 44 0\n", "e 8 9 0 41 0\n"}; fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestALinkIsShared(t *testing.T) {
	t.Parallel()
	const size, speed = 500_000, 2e6
	for name, ofPath := range map[string]float64{"by a path": speed, "by a host": 0} {
		n, a, b := pair(t, OrdinaryMTU, Path{BytesPerSecond: ofPath})
		if ofPath == 0 {
			n.Limit(b, speed)
		}
		began := time.Now()
		var both sync.WaitGroup
		for _, from := range []*Host{a, must.Get(n.Add("third", "a"))} {
			sender, receiver := connect(t, from, b)
			both.Go(func() { transfer(t, sender, receiver, size) })
		}
		both.Wait()
		if took := time.Since(began); took.Seconds() < 2*size/speed {
			t.Errorf("%s: two transfers took %v", name, took)
		}
	}
}

func TestACutIsSilentAndClosesNothing(t *testing.T) {
	t.Parallel()
	n, a, b := pair(t, OrdinaryMTU, Path{})
	sender, receiver := connect(t, a, b)
	heal := n.Cut(func(from, to *Host) bool { return from == b || to == b })
	must.Get(sender.Write([]byte("x")))
	receiver.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
	if _, err := receiver.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a read across the cut ended with %v", err)
	}
	briefly, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if _, err := a.Dial(briefly, &net.TCPAddr{IP: b.Address.AsSlice(), Port: 1}); !os.IsTimeout(err) {
		t.Errorf("a call across the cut ended with %v", err)
	}
	_, err := a.Dial(t.Context(), &net.TCPAddr{IP: b.Direct.AsSlice(), Port: 1})
	if !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("a direct call to a closed port ended with %v", err)
	}
	heal()
	receiver.SetReadDeadline(time.Time{})
	must.Get(receiver.Read(make([]byte, 1)))
}

func TestANetworkInUseIsLeftAlone(t *testing.T) {
	n := New(OrdinaryMTU, 1)
	defer n.Close()
	if _, err := n.AddSelf("test"); err == nil {
		t.Error("the test's own network got a device")
	}
}

// BenchmarkCarry has connections from 4 hosts to one, as in a download. Its CPU time includes the senders' and the
// receiver's. Many new connections cost most, since each is slow, and so sends only a few packets at a time.
func BenchmarkCarry(b *testing.B) {
	far := Path{RoundTrip: 30 * time.Millisecond}
	for _, c := range []struct {
		mtu, connections int
		path             Path
	}{
		{OrdinaryMTU, 32, Path{}},
		{OrdinaryMTU, 32, far},
		{OrdinaryMTU, 32, Path{RoundTrip: far.RoundTrip, Loss: 1e-4}},
		{60_000, 32, far},
		{OrdinaryMTU, 1600, far},
		{60_000, 1600, far},
	} {
		name := fmt.Sprintf("mtu=%d,connections=%d,trip=%v,loss=%v", c.mtu, c.connections, c.path.RoundTrip, c.path.Loss)
		b.Run(name, func(b *testing.B) {
			const senders, total = 4, 8_000_000
			connections, size := c.connections/senders, total/c.connections*b.N
			n, _, to := pair(b, c.mtu, c.path)
			var connecting, all sync.WaitGroup
			start, block := make(chan struct{}), make([]byte, 1<<18)
			for range senders {
				from := must.Get(n.Add("from", "a"))
				for range connections {
					connecting.Go(func() {
						sender, receiver := connect(b, from, to)
						all.Go(func() {
							<-start
							for left := size; left > 0; left -= len(block) {
								must.Get(sender.Write(block[:min(left, len(block))]))
							}
						})
						all.Go(func() { must.Get(io.CopyN(io.Discard, receiver, int64(size))) })
					})
				}
			}
			connecting.Wait()
			var before, after syscall.Rusage
			syscall.Getrusage(syscall.RUSAGE_SELF, &before)
			b.ResetTimer()
			close(start)
			all.Wait()
			syscall.Getrusage(syscall.RUSAGE_SELF, &after)
			b.SetBytes(total)
			totals, cpu := n.Totals(), after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano()
			b.ReportMetric(float64(cpu)/float64(b.N*total), "core-s/GB")
			b.ReportMetric(totals.Late.Seconds()*1000/float64(max(totals.Delayed, 1)), "ms-late")
			b.ReportMetric(float64(totals.Missed), "missed")
		})
	}
}
