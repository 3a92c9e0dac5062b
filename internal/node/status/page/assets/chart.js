// One kind of chart: a filled line, with dashed limits.

const margin = { left: 62, right: 14, top: 16, bottom: 20 };
const timeSteps = [1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 900, 1800, 3600];

// roundUp returns the first of 1, 2, 5, 10, 20... that is at least n.
function roundUp(n) {
  const power = 10 ** Math.floor(Math.log10(Math.max(n, 1)));
  return [1, 2, 5, 10].find((m) => m * power >= n) * power;
}

// draw plots points, which are [seconds, value], from second `from` to second
// `to`. A limit has a label and either a time or a value.
export function draw(svg, { points, from, to, most, tone, timeLabel, valueLabel, limits = [] }) {
  svg.replaceChildren();
  const add = (tag, attributes, text = '') => {
    const node = svg.appendChild(document.createElementNS(svg.namespaceURI, tag));
    for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
    node.textContent = text;
  };
  const { width, height } = svg.getBoundingClientRect();
  const valueStep = roundUp(most / 4), top = Math.max(Math.ceil(most / valueStep), 1) * valueStep;
  const x = (t) => margin.left + (t - from) / (to - from) * (width - margin.left - margin.right);
  const y = (v) => height - margin.bottom - v / top * (height - margin.top - margin.bottom);

  for (let v = 0; v <= top; v += valueStep) {
    add('path', { class: 'grid', d: `M${x(from)},${y(v)}H${x(to)}` });
    add('text', { x: margin.left - 8, y: y(v) + 4, 'text-anchor': 'end' }, valueLabel(v));
  }
  const least = (to - from) / Math.max(width / 100, 2);
  const timeStep = timeSteps.find((step) => step >= least) ?? 3600 * roundUp(least / 3600);
  for (let t = Math.ceil(from / timeStep) * timeStep; t <= to; t += timeStep) {
    add('text', { x: x(t), y: height - 3, 'text-anchor': 'middle' }, timeLabel(t));
  }
  if (points.length > 0) {
    const d = `M${points.map(([t, v]) => `${x(t)},${y(v)}`).join('L')}`;
    add('path', { class: `area ${tone}`, d: `${d}V${y(0)}H${x(points[0][0])}Z` });
    add('path', { class: `curve ${tone}`, d });
  }
  for (const { label, time, value } of limits) {
    if (time === undefined) {
      add('path', { class: 'limit', d: `M${x(from)},${y(value)}H${x(to)}` });
      // The label keeps to the side that is further from the deadline's line, which would otherwise cross it.
      const right = limits.some((other) => other.time < (from + to) / 2);
      add('text', { class: 'limit', x: right ? x(to) - 4 : x(from) + 4, y: y(value) - 5, 'text-anchor': right ? 'end' : 'start' }, label);
    } else {
      add('path', { class: 'limit', d: `M${x(time)},${y(top)}V${y(0)}` });
      add('text', { class: 'limit', x: x(time), y: y(top) - 5, 'text-anchor': 'middle' }, label);
    }
  }
}
