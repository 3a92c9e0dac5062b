package identity

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdsa"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/json"
	"errors"
	"sync"
)

// resumableSessions bounds the TLS sessions kept for resumption: one per node.
const resumableSessions = 128

// sessionCache has the sessions of one keyPair. The zero value is empty.
type sessionCache struct {
	mu     sync.Mutex
	byNode map[string]*tls.ClientSessionState
	isNews bool // since they were last sealed or opened
}

// sessions is the cache of the pair that was current when a configuration was made. A ticket does not show which
// certificate its handshake sent, so after a renewal that configuration resumes nothing.
type sessions struct {
	c    *Credentials
	pair *keyPair
}

func (s sessions) Get(node string) (*tls.ClientSessionState, bool) {
	if s.c.current() != s.pair {
		return nil, false
	}
	cache := &s.pair.sessions
	cache.mu.Lock()
	defer cache.mu.Unlock()
	return cache.byNode[node], cache.byNode[node] != nil
}

func (s sessions) Put(node string, state *tls.ClientSessionState) {
	cache := &s.pair.sessions
	cache.mu.Lock()
	defer cache.mu.Unlock()
	cache.put(node, state)
	cache.isNews = true
}

// put makes room by dropping any other session.
func (c *sessionCache) put(node string, state *tls.ClientSessionState) {
	delete(c.byNode, node)
	if state == nil {
		return
	}
	if c.byNode == nil {
		c.byNode = map[string]*tls.ClientSessionState{}
	}
	for other := range c.byNode {
		if len(c.byNode) < resumableSessions {
			break
		}
		delete(c.byNode, other)
	}
	c.byNode[node] = state
}

type storedSession struct{ Ticket, State []byte }

// SealSessions returns the TLS sessions for a later process to resume, or nil if there is nothing new. A session
// stands in for the private key, so they are encrypted under that key, and for its present certificate only.
// Those of a key in a device are never stored, or a copy of the disk could do without the device.
func (c *Credentials) SealSessions() ([]byte, error) {
	pair := c.current()
	cache, stored := &pair.sessions, map[string]storedSession{}
	cache.mu.Lock()
	defer cache.mu.Unlock()
	if !cache.isNews || isInDevice(pair.key) {
		return nil, nil
	}
	for node, session := range cache.byNode {
		ticket, state, err := session.ResumptionState()
		if err != nil {
			return nil, err
		}
		encoded, err := state.Bytes()
		if err != nil {
			return nil, err
		}
		stored[node] = storedSession{ticket, encoded}
	}
	text, encodingErr := json.Marshal(stored)
	sealer, err := pair.sessionCipher()
	if err := errors.Join(encodingErr, err); err != nil {
		return nil, err
	}
	cache.isNews = false
	return sealer.Seal(nil, nil, text, pair.cert.Leaf.Raw), nil
}

// OpenSessions takes in what SealSessions returned. After an error, connections just need full handshakes.
func (c *Credentials) OpenSessions(sealed []byte) error {
	pair := c.current()
	opener, err := pair.sessionCipher()
	if err != nil {
		return err
	}
	text, err := opener.Open(nil, nil, sealed, pair.cert.Leaf.Raw)
	if err != nil {
		return err
	}
	var stored map[string]storedSession
	if err := json.Unmarshal(text, &stored); err != nil {
		return err
	}
	pair.sessions.mu.Lock()
	defer pair.sessions.mu.Unlock()
	for node, s := range stored {
		state, err := tls.ParseSessionState(s.State)
		if err != nil {
			return err
		}
		session, err := tls.NewResumptionState(s.Ticket, state)
		if err != nil {
			return err
		}
		pair.sessions.put(node, session)
	}
	return nil
}

func (p *keyPair) sessionCipher() (cipher.AEAD, error) {
	private, ok := p.key.(*ecdsa.PrivateKey)
	if !ok {
		return nil, errors.New("the sessions of a key in a device are not stored")
	}
	secret, err := private.Bytes()
	if err != nil {
		return nil, err
	}
	key, err := hkdf.Key(sha256.New, secret, nil, "sealedsum/v1/tls-sessions", 32)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}
