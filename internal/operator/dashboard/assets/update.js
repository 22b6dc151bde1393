// Updates the page in place, so that the scroll positions and the focus are preserved.

const REQUEST_TIMEOUT_MS = 5000;

/**
 * @param {Element} target
 * @param {Element} source
 */
function copyAttributes(target, source) {
  for (const name of target.getAttributeNames()) {
    if (!source.hasAttribute(name)) target.removeAttribute(name);
  }
  for (const { name, value } of source.attributes) {
    if (target.getAttribute(name) !== value) target.setAttribute(name, value);
  }
}

/**
 * Makes target equal to source, and keeps each of its nodes whose position and type match.
 * @param {ChildNode} target
 * @param {ChildNode} source
 */
function patchNode(target, source) {
  if (target.nodeName !== source.nodeName) {
    target.replaceWith(source);
    return;
  }
  if (!(target instanceof Element && source instanceof Element)) {
    if (target.nodeValue !== source.nodeValue) target.nodeValue = source.nodeValue;
    return;
  }
  copyAttributes(target, source);
  const targetChildren = [...target.childNodes];
  const sourceChildren = [...source.childNodes];
  sourceChildren.forEach((child, index) => {
    if (index < targetChildren.length) patchNode(targetChildren[index], child);
    else target.append(child);
  });
  for (const child of targetChildren.slice(sourceChildren.length)) child.remove();
}

async function updatePage() {
  try {
    // fetch refuses a URL with credentials, which a relative URL would inherit.
    const url = location.origin + location.pathname + location.search;
    const response = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    // Status 503 with a page describes an outage of the cluster.
    const isPage = response.headers.get("Content-Type")?.startsWith("text/html") && response.status === 503;
    if (!response.ok && !isPage) throw new Error(`status ${response.status}`);
    patchNode(document.body, new DOMParser().parseFromString(await response.text(), "text/html").body);
  } catch {
    document.getElementById("connection-alert")?.removeAttribute("hidden");
    document.body.classList.add("outdated");
  }
  scheduleUpdate();
}

function scheduleUpdate() {
  const seconds = Number(document.body.dataset.refreshSeconds);
  if (seconds > 0) setTimeout(updatePage, 1000 * seconds);
}

document.addEventListener("DOMContentLoaded", scheduleUpdate);
