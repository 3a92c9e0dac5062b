package main

import (
	"archive/tar"
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/types"
)

// service is a program that gets an image.
type service struct {
	name, kit string
	ports     map[string]struct{}
}

// services are as the files deploy/Containerfile* describe them.
var services = []service{
	{"sealedsumd", "/etc/sealedsum", map[string]struct{}{"7400/tcp": {}, "7401/tcp": {}, "7402/tcp": {}, "7403/tcp": {}}},
	{"sealedsum-holder", "/etc/sealedsum-holder", nil},
}

// arguments are the image's default ones. A job has no kit of its own, and gives them itself.
func (s service) arguments() []string {
	if s.kit == "" {
		return nil
	}
	return []string{"run", "--kit", s.kit}
}

// writeImage writes a service's image as an OCI archive. It needs no container engine.
func (r *release) writeImage(s service, path string, p platform) error {
	image, err := r.image(s, path, p)
	if err != nil {
		return err
	}
	dir := filepath.Join(r.source, "image-"+s.name+"-"+p.arch)
	folder, err := layout.Write(dir, empty.Index)
	if err != nil {
		return err
	}
	tag := "localhost/" + s.name + ":" + r.version
	name := map[string]string{
		"org.opencontainers.image.ref.name": tag, // Podman reads this one
		"io.containerd.image.name":          tag, // and containerd this one
	}
	err = folder.AppendImage(image, layout.WithAnnotations(name),
		layout.WithPlatform(v1.Platform{OS: p.os, Architecture: p.arch}))
	if err != nil {
		return err
	}
	if err := writeDockerManifest(dir, image, tag); err != nil {
		return err
	}
	archive, err := r.archive(dir, 0o644)
	if err != nil {
		return err
	}
	return os.WriteFile(path+".oci.tar", archive, 0o644)
}

// writeDockerManifest adds the file without which Docker 20.10 cannot load an OCI archive. It names the same blobs.
func writeDockerManifest(dir string, image v1.Image, tag string) error {
	manifest, err := image.Manifest()
	if err != nil {
		return err
	}
	const blobs = "blobs/sha256/"
	text, err := json.Marshal(tarball.Manifest{{
		Config: blobs + manifest.Config.Digest.Hex, RepoTags: []string{tag},
		Layers: []string{blobs + manifest.Layers[0].Digest.Hex},
	}})
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, "manifest.json"), text, 0o644)
}

func (r *release) image(s service, path string, p platform) (v1.Image, error) {
	root := filepath.Join(r.source, "root-"+s.name+"-"+p.arch)
	bin := filepath.Join(root, "usr", "local", "bin")
	executable, err := os.ReadFile(path)
	err = errors.Join(err, os.MkdirAll(bin, 0o755), os.WriteFile(filepath.Join(bin, s.name), executable, 0o755))
	if err != nil {
		return nil, err
	}
	files, err := r.archive(root, 0o755)
	if err != nil {
		return nil, err
	}
	layer, err := tarball.LayerFromOpener(func() (io.ReadCloser, error) {
		return io.NopCloser(bytes.NewReader(files)), nil
	}, tarball.WithMediaType(types.OCILayer))
	if err != nil {
		return nil, err
	}
	base := mutate.ConfigMediaType(mutate.MediaType(empty.Image, types.OCIManifestSchema1), types.OCIConfigJSON)
	base, err = mutate.ConfigFile(base, &v1.ConfigFile{
		OS: p.os, Architecture: p.arch, Created: v1.Time{Time: r.date}, RootFS: v1.RootFS{Type: "layers"},
		Config: v1.Config{
			User:         "65532:65532",
			Entrypoint:   []string{"/usr/local/bin/" + s.name},
			Cmd:          s.arguments(),
			ExposedPorts: s.ports,
			Labels:       map[string]string{"org.opencontainers.image.version": r.version},
		},
	})
	if err != nil {
		return nil, err
	}
	return mutate.Append(base, mutate.Addendum{Layer: layer, History: v1.History{Created: v1.Time{Time: r.date}}})
}

// archive packs a folder. Owners, modes and times are fixed, so that they do not depend on who builds.
func (r *release) archive(dir string, fileMode int64) ([]byte, error) {
	var packed bytes.Buffer
	w, files := tar.NewWriter(&packed), os.DirFS(dir)
	err := fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || name == "." {
			return err
		}
		if entry.IsDir() {
			return w.WriteHeader(&tar.Header{Typeflag: tar.TypeDir, Name: name + "/", Mode: 0o755, ModTime: r.date})
		}
		data, err := fs.ReadFile(files, name)
		if err == nil {
			err = w.WriteHeader(&tar.Header{Name: name, Size: int64(len(data)), Mode: fileMode, ModTime: r.date})
		}
		if err == nil {
			_, err = w.Write(data)
		}
		return err
	})
	err = errors.Join(err, w.Close())
	return packed.Bytes(), err
}
