package transport

import (
	"crypto"
	"crypto/tls"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// slowDevice takes longer over each signature than a node may be silent.
type slowDevice struct {
	crypto.Signer
	mu            sync.Mutex
	wanted, count atomic.Int64
	endedAt       atomic.Pointer[time.Time]
}

const signingTime = timing.ProbeTimeout + time.Second/2

func (d *slowDevice) Sign(random io.Reader, hash []byte, options crypto.SignerOpts) ([]byte, error) {
	d.wanted.Add(1)
	defer d.wanted.Add(-1)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.count.Add(1)
	time.Sleep(signingTime)
	d.endedAt.Store(new(time.Now()))
	return d.Signer.Sign(random, hash, options)
}

func (d *slowDevice) Signing() (time.Duration, time.Time) {
	if d.wanted.Load() > 0 {
		return signingTime, time.Now()
	}
	return signingTime, *d.endedAt.Load()
}

func (*slowDevice) DeviceRefusal() error { return nil }

func TestAWaitForASignatureIsNotANodesSilence(t *testing.T) {
	address, issue := echoServer(t)
	config := issue(identity.Bank, "a").ClientTLS("node-1")
	certificate, _ := config.GetClientCertificate(nil)
	device, inDevice := &slowDevice{Signer: certificate.PrivateKey.(crypto.Signer)}, *certificate
	device.endedAt.Store(new(time.Time))
	inDevice.PrivateKey = device
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &inDevice, nil }
	conn := (&Dialer{Device: device}).Dial("https://"+address, config)
	var calls sync.WaitGroup
	for range 4 {
		calls.Go(func() {
			request := Request{Method: http.MethodGet, Path: "/"}
			if err := conn.Do(t.Context(), request, func(*http.Response) error { return nil }); err != nil {
				t.Error(err)
			}
		})
	}
	calls.Wait()
	if device.count.Load() != 1 {
		t.Errorf("four calls to one node took %d signatures", device.count.Load())
	}
}
