package identity

// ForModel returns the same owner's credentials for one of the federation's added
// models. The model's name goes into everything that they sign and verify, so no
// signature that was made for one model is valid in another. "" is the first model.
func (c *Credentials) ForModel(name string) *Credentials {
	c.mu.Lock()
	defer c.mu.Unlock()
	scoped := &Credentials{
		dir: c.dir, spare: c.spare, hasSpareTrust: c.hasSpareTrust, pair: c.pair, version: c.version, model: name,
	}
	scoped.trust.Store(c.trust.Load())
	return scoped
}

// Model is the name that was given to ForModel, or "".
func (c *Credentials) Model() string { return c.model }

// scoped cannot make one model's purpose into another's, since no name has a slash
// and no purpose starts with "models/".
func (c *Credentials) scoped(purpose string) string {
	if c.model == "" {
		return purpose
	}
	return "models/" + c.model + "/" + purpose
}
