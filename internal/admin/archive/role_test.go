package archive

import (
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/must"
)

// The container image has no roots, so the service that hands out a role's keys needs those of the bucket.
func TestARolesKeysAreFetchedWithTheBucketsRoots(t *testing.T) {
	service := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `{"AccessKeyId": "id", "SecretAccessKey": "secret", "Expiration": "2100-01-01T00:00:00Z"}`)
	}))
	defer service.Close()
	roots := filepath.Join(t.TempDir(), "roots.pem")
	must.Do(os.WriteFile(roots, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: service.Certificate().Raw}), 0o600))
	for name, value := range map[string]string{
		"AWS_CA_BUNDLE": roots, "AWS_CONTAINER_CREDENTIALS_FULL_URI": service.URL, "AWS_ACCESS_KEY_ID": "", "AWS_PROFILE": "",
		"AWS_WEB_IDENTITY_TOKEN_FILE": "", "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI": "",
		"AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE": "", "AWS_CONTAINER_AUTHORIZATION_TOKEN": "",
	} {
		t.Setenv(name, value)
	}
	if _, err := (&bucket{silence: time.Minute}).findCredentials(); err != nil {
		t.Error(err)
	}
}
