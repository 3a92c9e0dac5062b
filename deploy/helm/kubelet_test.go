package helm_test

// No container is run. This file stands in for the kubelet: it runs each pod's program as a process, with folders
// for its volumes. So it tests no image, storage driver, service or network policy.

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

type pod struct {
	Metadata struct {
		Name, UID string
		Labels    map[string]string
	}
	Spec struct {
		Containers [1]struct {
			Image          string
			Args           []string
			EnvFrom        []struct{ SecretRef struct{ Name string } }
			VolumeMounts   []struct{ Name, MountPath string }
			ReadinessProbe struct{ HTTPGet struct{ Path string } }
		}
		RestartPolicy string
		Volumes       []struct {
			Name                  string
			Secret                struct{ SecretName string }
			PersistentVolumeClaim struct{ ClaimName string }
		}
	}
}

func (p pod) release() string { return p.Metadata.Labels["app.kubernetes.io/instance"] }

type process struct {
	pod
	cmd      *exec.Cmd
	ended    chan struct{}
	reported string
}

func (p *process) stop(signal syscall.Signal) {
	_ = p.cmd.Process.Signal(signal)
	<-p.ended
}

type kubelet struct {
	*kubernetes
	bin string
	// adminURLs stand in for the nodes' services, by release.
	adminURLs map[string]string
	// held has the names of the pods that cannot be scheduled.
	held sync.Map

	mu        sync.Mutex
	processes map[string]*process // by the pod's UID
}

func startKubelet(k *kubernetes, adminURLs map[string]string) *kubelet {
	l := &kubelet{kubernetes: k, bin: clustertest.Binaries(k), adminURLs: adminURLs, processes: map[string]*process{}}
	var running sync.WaitGroup
	running.Go(func() {
		for clock.Sleep(k.Context(), 200*time.Millisecond) {
			var pods struct{ Items []pod }
			if k.call("GET", core+"pods", nil, &pods) == nil {
				l.follow(pods.Items)
			}
		}
	})
	k.Cleanup(func() {
		running.Wait()
		l.cutPower()
		for _, log := range must.Get(filepath.Glob(k.path("*.pod"))) {
			if text := must.Get(os.ReadFile(log)); k.Failed() {
				k.Logf("%s ends:\n%s", filepath.Base(log), text[max(len(text)-1500, 0):])
			}
		}
	})
	return l
}

func (l *kubelet) cutPower() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, p := range l.processes {
		p.stop(syscall.SIGKILL)
	}
}

// logs returns what the pods whose names begin alike have written.
func (l *kubelet) logs(prefix string) (text string) {
	for _, log := range must.Get(filepath.Glob(l.path(prefix + "*.pod"))) {
		text += string(must.Get(os.ReadFile(log)))
	}
	return text
}

func (l *kubelet) follow(pods []pod) {
	l.mu.Lock()
	defer l.mu.Unlock()
	wanted := map[string]pod{}
	for _, p := range pods {
		wanted[p.Metadata.UID] = p
	}
	for uid, p := range l.processes {
		if _, isWanted := wanted[uid]; !isWanted {
			p.stop(syscall.SIGTERM)
			delete(l.processes, uid)
		}
	}
	for uid, p := range wanted {
		if running := l.processes[uid]; running != nil {
			l.report(running)
		} else if _, isHeld := l.held.Load(p.Metadata.Name); !isHeld {
			if err := l.start(p); err != nil {
				l.Log(p.Metadata.Name, "cannot start yet:", err)
			}
		}
	}
}

func (l *kubelet) secret(name string) (map[string][]byte, error) {
	var s struct{ Data map[string][]byte }
	err := l.call("GET", core+"secrets/"+name, nil, &s)
	return s.Data, err
}

// mount returns what turns the pod's paths and addresses into this machine's.
func (l *kubelet) mount(p pod) (*strings.Replacer, error) {
	folders, secrets := map[string]string{}, map[string]string{}
	for _, v := range p.Spec.Volumes {
		if claim := v.PersistentVolumeClaim.ClaimName; claim != "" {
			folders[v.Name] = l.path("disks", claim)
			if err := l.call("GET", core+"persistentvolumeclaims/"+claim, nil, nil); err != nil {
				return nil, err
			}
		} else if v.Secret.SecretName != "" {
			folders[v.Name], secrets[v.Name] = l.path("pods", p.Metadata.UID, v.Name), v.Secret.SecretName
		}
	}
	pairs := []string{fmt.Sprintf("http://%s:7401", p.release()), l.adminURLs[p.release()]}
	for _, m := range p.Spec.Containers[0].VolumeMounts {
		if dir := folders[m.Name]; dir != "" {
			must.Do(os.MkdirAll(dir, 0o700))
			pairs = append(pairs, m.MountPath, dir)
		}
	}
	local := strings.NewReplacer(pairs...)
	for volume, name := range secrets {
		files, err := l.secret(name)
		if err != nil {
			return nil, err
		}
		for file, text := range files {
			must.Do(os.WriteFile(filepath.Join(folders[volume], file), []byte(local.Replace(string(text))), 0o640))
		}
	}
	return local, nil
}

func (l *kubelet) start(p pod) error {
	local, err := l.mount(p)
	if err != nil {
		return err
	}
	container := p.Spec.Containers[0]
	program, _, _ := strings.Cut(path.Base(container.Image), ":")
	cmd := exec.Command(filepath.Join(l.bin, program))
	for _, arg := range container.Args {
		cmd.Args = append(cmd.Args, local.Replace(arg))
	}
	cmd.Env = []string{"HOME=" + l.dir, "TMPDIR=" + l.dir, "GORACE=atexit_sleep_ms=0"}
	for _, from := range container.EnvFrom {
		variables, err := l.secret(from.SecretRef.Name)
		if err != nil {
			return err
		}
		for name, value := range variables {
			cmd.Env = append(cmd.Env, name+"="+string(value))
		}
	}
	log := must.Get(os.OpenFile(l.path(p.Metadata.Name+".pod"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))
	defer log.Close()
	fmt.Fprintln(log, "running", container.Image)
	cmd.Stdout, cmd.Stderr = log, log
	if err := cmd.Start(); err != nil {
		return err
	}
	started := &process{pod: p, cmd: cmd, ended: make(chan struct{})}
	l.processes[p.Metadata.UID] = started
	go func() { _ = cmd.Wait(); close(started.ended) }()
	return nil
}

func (l *kubelet) report(p *process) {
	phase, ready := "Running", "False"
	select {
	case <-p.ended:
		if p.Spec.RestartPolicy == "Always" {
			delete(l.processes, p.Metadata.UID)
		} else if phase = "Failed"; p.cmd.ProcessState.Success() {
			phase = "Succeeded"
		}
	default:
		if l.isReady(p.pod) {
			ready = "True"
		}
	}
	patch := object{
		"metadata": object{"uid": p.Metadata.UID},
		"status":   object{"phase": phase, "conditions": []object{{"type": "Ready", "status": ready}}},
	}
	if p.reported != phase+ready && l.call("PATCH", core+"pods/"+p.Metadata.Name+"/status", patch, nil) == nil {
		p.reported = phase + ready
	}
}

func (l *kubelet) isReady(p pod) bool {
	probe := p.Spec.Containers[0].ReadinessProbe.HTTPGet.Path
	if probe == "" {
		return true
	}
	answer, err := (&http.Client{Timeout: 5 * time.Second}).Get(l.adminURLs[p.release()] + probe)
	return err == nil && answer.Body.Close() == nil && answer.StatusCode == http.StatusOK
}
