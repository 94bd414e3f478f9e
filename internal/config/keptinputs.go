package config

import "errors"

// KeptInputs is a worker's table kept_inputs. With the zero value the worker keeps nothing.
//
// Keeping inputs lets a claim show its photo. It is off by default, because a worker of the port would write
// terabytes a day, and only its owner knows how long it may keep photos. Turn it on unless another system
// archives the devices' inputs (journal/kept-inputs.md).
type KeptInputs struct {
	Directory string   `toml:"directory"`
	Retention Duration `toml:"retention"`
	MaxMiB    uint32   `toml:"max_mib"`
}

// load returns the validated table, with its path resolved.
func (k KeptInputs) load(d *document) KeptInputs {
	if k == (KeptInputs{}) {
		return k
	}
	if d.requireKey("kept_inputs.directory", k.Directory) {
		k.Directory = d.resolvePath(k.Directory)
	}
	if k.Retention.Duration == 0 {
		d.checkKey("kept_inputs.retention", errors.New(`expected a positive duration, such as "720h" for 30 days`))
	}
	if k.MaxMiB == 0 {
		d.checkKey("kept_inputs.max_mib", errors.New("expected a positive size limit in MiB"))
	}
	return k
}
