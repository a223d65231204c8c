// Keeps the page live by fetching it again. The server makes all the HTML.
"use strict";

const every = 2000; // ms
const pulse = document.getElementById("pulse");
let lastHeard = new Date();

// morph changes only what differs, so that focus, a selection or a click in
// progress survives an update. It pairs children by position: put what comes
// and goes last in its parent.
function morph(old, fresh) {
  if (old.nodeName !== fresh.nodeName) return old.replaceWith(fresh);
  if (old.isEqualNode(fresh)) return;
  if (old.nodeType !== Node.ELEMENT_NODE) return void (old.nodeValue = fresh.nodeValue);

  for (const name of old.getAttributeNames()) {
    if (!fresh.hasAttribute(name)) old.removeAttribute(name);
  }
  for (const { name, value } of fresh.attributes) old.setAttribute(name, value);
  const olds = [...old.childNodes], freshes = [...fresh.childNodes];
  freshes.forEach((child, i) => (i < olds.length ? morph(olds[i], child) : old.append(child)));
  olds.slice(freshes.length).forEach((child) => child.remove());
}

async function refresh() {
  const reply = await fetch(location.href, { signal: AbortSignal.timeout(4 * every) });
  const page = new DOMParser().parseFromString(await reply.text(), "text/html");
  morph(document.querySelector("main"), page.querySelector("main"));
  document.title = page.title;
  lastHeard = new Date();
}

// A page that cannot be refreshed must not go on saying that all is well.
function show(live) {
  const text = live ? "Live" : `No contact since ${lastHeard.toLocaleTimeString()}`;
  if (pulse.textContent !== text) pulse.textContent = text;
  pulse.className = live ? "key good" : "key lost";
  document.body.classList.toggle("stale", !live);
}

async function tick() {
  if (!document.hidden) await refresh().then(() => show(true), () => show(false));
  setTimeout(tick, every);
}

show(true);
setTimeout(tick, every);
