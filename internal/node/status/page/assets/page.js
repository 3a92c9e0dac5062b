// Draws overview.json (api.Overview). The node makes every judgement. Whatever
// it says goes into the page as text, never as markup.

import { draw } from './chart.js';
import { between, bytes, clock, count, rate } from './format.js';

const refreshMs = 2000, timeoutMs = 10000;
const maxListed = 6, maxRoomyNodes = 12, maxNamedShards = 20;

const outlooks = {
  unknown: ['Ledger unreachable', 'bad'], idle: ['Between rounds', 'none'], waiting: ['Collecting', 'busy'],
  on_track: ['On track', 'good'], at_risk: ['At risk', 'warn'], delayed: ['Delayed', 'bad'],
  publishing: ['Publishing', 'good'], blocked: ['Needs an operator', 'bad'], refused: ['Banks refused the last round', 'bad'],
};
const bankTones = { in: 'good', uploading: 'busy', straggling: 'warn', absent: 'none' };
const nodeTones = { healthy: 'good', draining: 'none', slow: 'warn', unfit: 'warn', unreachable: 'bad' };
const replicaTones = { reported: 'good', healthy: 'calm', lacking: 'warn', unfit: 'warn', unreachable: 'bad' };

const $ = (id) => document.getElementById(id);

function make(tag, properties, ...children) {
  const node = Object.assign(document.createElement(tag), properties);
  node.append(...children);
  return node;
}

// update changes only what differs, so that a tooltip or a selection survives a refresh.
function update(parent, children) {
  const old = [...parent.children];
  children.forEach((child, i) => {
    if (i >= old.length) parent.append(child);
    else if (!old[i].isEqualNode(child)) old[i].replaceWith(child);
  });
  for (const extra of old.slice(children.length)) extra.remove();
}

function legend(id, tones, states) {
  const present = Object.keys(tones).map((state) => [state, states.filter((s) => s === state).length]).filter(([, n]) => n > 0);
  update($(id), present.map(([state, n]) => make('span', { className: tones[state] }, `${count(n)} ${state}`)));
}

// fitCells sizes n square cells to fill about the given height.
function fitCells(grid, n, height, largest) {
  const pitch = Math.max(Math.min(Math.floor(Math.sqrt(grid.clientWidth * height / Math.max(n, 1))), largest), 4);
  const gap = pitch >= 14 ? 3 : pitch >= 9 ? 2 : 1;
  grid.style.setProperty('--cell', `${pitch - gap}px`);
  grid.style.setProperty('--gap', `${gap}px`);
}

function showVerdict(o) {
  const [label, tone] = outlooks[o.outlook];
  $('verdict').className = `wide ${tone}`;
  $('round').textContent = o.newest_round ? `Round ${o.newest_round}` : o.outlook === 'unknown' ? 'Round unknown' : 'No round yet';
  $('outlook').textContent = label;
  $('why').textContent = o.why;
  $('forecast').textContent = o.forecast ?? '';
  update($('warnings'), (o.warnings ?? []).map((warning) => make('li', { className: 'warn' }, warning)));
  update($('models'), o.model
    ? [make('li', {}, `This is model ${o.model}. `, make('a', { href: '../../' }, 'All models'))]
    : (o.models ?? []).map((m) => make('li', {}, make('a', { href: `models/${m.name}/` }, `Model ${m.name}`), `: ${m.why}`)));
  document.title = `SealedSum: ${label}`;

  const figure = (name, value, note) => make('div', {}, make('dt', {}, name), make('dd', {}, value, make('small', {}, note)));
  const open = o.phase === 'open';
  update($('figures'), [
    figure('Receipts', `${count(o.receipts)} / ${count(o.banks)}`, `quorum ${count(o.quorum)}`),
    figure(open && o.deadline_in_s < 0 ? 'Overdue by' : 'Deadline in', open ? clock(o.deadline_in_s) : '–', `${clock(o.deadline_s)} allowed`),
    figure('Ingest', rate(o.ingest.at(-1) ?? 0), `peak ${rate(Math.max(0, ...o.ingest))}`),
    figure('Published', o.latest_published ? `${o.latest_published}` : '–', 'latest round'),
  ]);
}

function showCharts(o) {
  const points = (o.progress ?? []).map((t) => [t.at_s, t.receipts]);
  if (o.phase === 'open') points.push([o.deadline_s - o.deadline_in_s, o.receipts]);
  draw($('progress'), {
    points, from: 0, to: Math.max(o.deadline_s, points.at(-1)?.[0] ?? 0, 1) * 1.04, most: o.banks,
    tone: 'good', timeLabel: clock, valueLabel: count,
    limits: o.quorum ? [{ label: `quorum ${count(o.quorum)}`, value: o.quorum }, { label: 'deadline', time: o.deadline_s }] : [],
  });
  const samples = o.ingest.map((v, i) => [(i + 1 - o.ingest.length) * o.ingest_step_s, v]);
  draw($('ingest'), {
    points: samples, from: Math.min(samples[0]?.[0] ?? 0, -60), to: 0, most: Math.max(1000, ...o.ingest),
    tone: 'busy', timeLabel: (t) => (t ? `−${clock(t)}` : 'now'), valueLabel: rate,
  });
  $('ingest-note').textContent = o.nodes.every((n) => n.health) ? '' : 'at the nodes that answer';
}

function describeBank(b) {
  if (b.state === 'in' || b.state === 'absent') return b.state;
  return `${b.state}, ${b.percent ?? 0}% sent${b.silent_s > 5 ? `, silent for ${clock(b.silent_s)}` : ''}`;
}

function showBanks(o) {
  const roster = o.roster ?? [], inStates = (...states) => states.flatMap((state) => roster.filter((b) => b.state === state));
  legend('bank-legend', bankTones, roster.map((b) => b.state));
  fitCells($('banks'), roster.length, roster.length > 2000 ? 280 : 140, 26);
  update($('banks'), inStates(...Object.keys(bankTones)).map((b) => make('i', { className: bankTones[b.state], title: `${b.bank}: ${describeBank(b)}` })));

  const wanted = $('find').value.trim().toLowerCase();
  const listed = wanted ? roster.filter((b) => b.bank.includes(wanted)) : inStates('straggling', 'uploading', 'absent');
  const shown = listed.length > maxListed ? `; the first ${maxListed}:` : '';
  $('bank-note').textContent = roster.length ? `${count(listed.length)} ${wanted ? 'found' : 'not in yet'}${shown}` : 'No round is under way.';
  update($('bank-list'), listed.slice(0, maxListed).map((b) => {
    const bar = make('span', { className: 'bar' });
    bar.style.setProperty('--done', `${b.state === 'in' ? 100 : b.percent ?? 0}%`);
    return make('li', { className: bankTones[b.state] }, make('span', {}, b.bank), bar, make('span', { className: 'muted' }, describeBank(b)));
  }));
}

function judgeNode(n) {
  const marked = n.down ? '; marked down, so its shards move to other nodes where they can' : '';
  if (!n.health) return { state: 'unreachable', problem: `not answering${marked}` };
  if (n.health.problem) return { state: 'unfit', problem: n.health.problem + marked };
  if (n.slow) return { state: 'slow', problem: 'much slower than the other nodes, so rounds avoid it until it recovers' };
  return { state: n.draining ? 'draining' : 'healthy' };
}

function showNodes(o) {
  const byName = new Intl.Collator('en', { numeric: true }).compare;
  const nodes = o.nodes.map((n) => ({ ...n, ...judgeNode(n) })).sort((a, b) => byName(a.name, b.name));
  legend('node-legend', nodeTones, nodes.map((n) => n.state));
  $('nodes').className = nodes.length > maxRoomyNodes ? 'many' : '';
  update($('nodes'), nodes.map((n) => {
    const h = n.health, role = h && (h.ledger_role === 'none' ? 'no vote' : `ledger ${h.ledger_role}`);
    const lines = [[n.zone && `zone ${n.zone}`, role], h ? [`${bytes(h.free_bytes)} free`, `${bytes(h.rss_bytes)} RAM`] : [n.down ? 'marked down' : 'not answering']]
      .map((parts) => parts.filter(Boolean).join(' · ')).filter(Boolean);
    const tile = make('div', { className: nodeTones[n.state], title: [n.name, ...lines].join('\n') },
      make('b', {}, n.name), ...lines.map((line) => make('small', {}, line)));
    tile.dataset.node = n.name;
    return tile;
  }));
  const problems = Map.groupBy(nodes.filter((n) => n.problem), (n) => n.problem);
  update($('node-problems'), [...problems].slice(0, maxListed).map(([problem, group]) => {
    const more = group.length > maxListed ? ` and ${group.length - maxListed} more` : '';
    const names = group.slice(0, maxListed).map((n) => n.name).join(', ');
    return make('li', { className: nodeTones[group[0].state] }, make('b', {}, names + more), `: ${problem}.`);
  }));
}

// With several groups, the overview has each group's shards in turn, and then the result's.
function shardName(o, at) {
  if (o.groups <= 1) return `shard ${at}`;
  const each = o.shards.length / (o.groups + 1), group = Math.floor(at / each);
  return `shard ${at % each} of ${group < o.groups ? `group ${group}` : 'the result'}`;
}

// showShards draws a column for each shard. Pointing at a node picks out its replicas.
function showShards(o) {
  const shards = o.shards ?? [], pointedAt = $('nodes').querySelector('div:hover')?.dataset.node;
  legend('shard-legend', replicaTones, shards.flat().map((r) => r.state));
  fitCells($('shards'), shards.length * 4, 150, 22);
  const named = shards.length <= maxNamedShards;
  $('shards').className = named ? 'named' : '';
  update($('shards'), shards.map((replicas, at) => make('div',
    { title: [shardName(o, at), ...replicas.map((r) => `${r.node}: ${r.state}`)].join('\n') },
    ...replicas.map((r) => make('i', { className: replicaTones[r.state] + (pointedAt && r.node !== pointedAt ? ' dim' : '') }, named ? r.node : '')))));
}

function showRounds(o) {
  const row = (...cells) => make('tr', {}, ...cells.map((cell) => (cell.tagName === 'TD' ? cell : make('td', {}, cell))));
  const note = (text, colSpan) => make('td', { colSpan, className: 'muted' }, text);
  const rounds = o.rounds ?? [];
  const published = rounds.filter((r) => r.manifest).map((r) => [r.round, row(
    `${r.round}`, `${r.opened_at.slice(0, 19).replace('T', ' ')} UTC`, count(r.banks_in), count(r.total_weight),
    between(r.opened_at, r.closed_at), between(r.closed_at, r.published_at),
    make('a', { href: `manifests/${r.round}`, title: r.manifest }, r.manifest.slice(0, 16)),
  )]);
  const gaps = (o.gaps ?? []).filter((g) => g.last >= (published[0]?.[0] ?? 0))
    .map((g) => [g.last, row(g.first === g.last ? `${g.first}` : `${g.first}–${g.last}`, note(`Never published: ${g.reason}`, 6))]);
  const rows = [...published, ...gaps].sort(([a], [b]) => b - a).map(([, tr]) => tr);
  update($('rounds'), rows.length ? rows : [row(note('No round has been published yet.', 7))]);
}

let overview, heardAt;

function show() {
  if (!overview) return;
  // A node that has heard nothing must not seem to say that there are no rounds.
  const doubt = overview.newest_round ? 'doubtful' : 'ignorant';
  Object.assign(document.querySelector('main'), { hidden: false, className: overview.outlook === 'unknown' ? doubt : '' });
  $('source').textContent = `as ${overview.node} saw it at ${heardAt}`;
  for (const part of [showVerdict, showCharts, showBanks, showNodes, showShards, showRounds]) part(overview);
}

async function refresh() {
  try {
    const response = await fetch('overview.json', { signal: AbortSignal.timeout(timeoutMs) });
    if (!response.ok) throw new Error(response.statusText);
    overview = await response.json();
  } catch {
    const old = overview ? ` What follows is from ${heardAt}.` : '';
    $('lost').textContent = `This node does not answer.${old} Every other node serves the same page.`;
    $('lost').hidden = false;
    document.title = 'SealedSum: no answer';
    return;
  }
  heardAt = `${new Date().toISOString().slice(11, 19)} UTC`;
  $('lost').hidden = true;
  show();
}

$('find').addEventListener('input', () => showBanks(overview));
for (const event of ['mouseover', 'mouseleave']) $('nodes').addEventListener(event, () => showShards(overview));
addEventListener('resize', show);

// A tab that nobody is looking at costs the cluster nothing.
for (;;) {
  if (!document.hidden) await refresh().catch(reportError);
  await new Promise((resolve) => setTimeout(resolve, refreshMs));
}
