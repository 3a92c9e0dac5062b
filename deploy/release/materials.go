package main

import (
	"bytes"
	"debug/buildinfo"
	"os"
	"strings"

	cdx "github.com/CycloneDX/cyclonedx-go"
)

// writeBillOfMaterials lists, in CycloneDX, the modules that the linker recorded in an
// executable. It has no serial number or date, since those would differ between builds.
func (r *release) writeBillOfMaterials(name, executable string) error {
	info, err := buildinfo.ReadFile(executable)
	if err != nil {
		return err
	}
	components := []cdx.Component{goModule("stdlib", strings.TrimPrefix(info.GoVersion, "go"))}
	for _, module := range info.Deps {
		if module.Replace != nil {
			module = module.Replace
		}
		component := goModule(module.Path, module.Version)
		component.Properties = &[]cdx.Property{{Name: "go.sum", Value: module.Sum}}
		components = append(components, component)
	}
	bom := cdx.NewBOM()
	bom.Metadata = &cdx.Metadata{
		Component: &cdx.Component{Type: cdx.ComponentTypeApplication, Name: name, Version: r.version},
	}
	bom.Components = &components
	var text bytes.Buffer
	err = cdx.NewBOMEncoder(&text, cdx.BOMFileFormatJSON).SetPretty(true).EncodeVersion(bom, cdx.SpecVersion1_6)
	if err != nil {
		return err
	}
	return os.WriteFile(executable+".cdx.json", text.Bytes(), 0o644)
}

func goModule(path, version string) cdx.Component {
	return cdx.Component{
		Type: cdx.ComponentTypeLibrary, Name: path, Version: version, PackageURL: "pkg:golang/" + path + "@" + version,
	}
}
